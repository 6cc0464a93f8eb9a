# XGBoost's `missing=` and some pandas categories give other scores

Open. Found by the access tester, a model. A model trained with `missing=0` predicts 30 for the value 0, and Fenceline 10.

Files that show either are now [scored correctly or refused](bug-xgboost-recorded-settings-are-ignored.md). No reader can detect the rest:

- XGBoost 2.1.4, 3.1.3, 3.2.0 and 3.4.2 do not save `missing=`. 2.1.4 wrote the same bytes for that model as for one trained on NaN, and itself predicts 10 after loading the file.
- A data frame of only `category` columns has the feature types of a model trained on plain codes. XGBoost saves its categories only from 3.1 on, and 3.1.3 and 3.2.0 drop them from a slice of the booster.

Refusing these files would refuse correct ones. The flow has to pass null, or the codes. `known-bugs/xgboost-missing-value-is-not-recorded/repro.py` shows it.
