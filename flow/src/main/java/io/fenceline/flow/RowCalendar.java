package io.fenceline.flow;

/**
 * Before language version 6, the rows of a flow with a {@code key} statement can depend on its
 * calendar's longest session and window. This selects the version of the calendar that gives those.
 *
 * @param afterTime it applies to the windows that end after this time, unless a later one does
 * @param changeCount the number of changes that the version has
 */
public record RowCalendar(long afterTime, int changeCount) {}
