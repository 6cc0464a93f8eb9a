"""The Polars implementation of flows/intraday.flow and flows/daily.flow.

Bars and windows are integer indices: ceil(time / bar_duration).

1. Split versions into `final` and `superseded`. Only rows with a duplicate event_time need identity
   resolution.
2. Aggregate once into partial bars, each visible in windows [first_window, end_window). A partial
   is `base` if it is final and known by its bar's end, and `transient` otherwise.
3. Re-aggregate only bars that have a transient partial, only at windows where visibility changes.
   Each change in a term of a rolling sum is a `correction`.
4. Compute each rolling sum as the cumulative sum of: entering base term - leaving base term +
   corrections.

Preconditions: price and size are positive and non-null, and fewer than MAX_TIE_COUNT versions share
one (symbol, event_time).
"""
