package io.fenceline.flow.kernel.series;

/** The arguments of a time-series operator at one bar, for a selection of keys. */
public interface History {
  int getArgumentCount();

  /** Returns a read-only value for each selected key. {@code age} is in the operator's scope. */
  double[] getRow(int argument, int age);

  /** Returns the first argument at age 0, and the others at age {@code horizon}. */
  default double[][] getRows(int horizon) {
    double[][] rows = new double[getArgumentCount()][];
    for (int argument = 0; argument < rows.length; argument++) {
      rows[argument] = getRow(argument, argument == 0 ? 0 : horizon);
    }
    return rows;
  }
}
