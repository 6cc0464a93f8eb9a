"""Write the weights that CVXPY with Clarabel gives the problems of PortfolioKernelTest."""

from pathlib import Path

import cvxpy as cp
import numpy as np

ASSET_COUNT = 3000
FACTOR_COUNT = 10
GROUP_COUNT = 68
SAMPLE_STRIDE = 10


def create_values(seed: int) -> np.ndarray:
    """Return numbers in [-1, 1) that the test computes too."""
    assets = np.arange(ASSET_COUNT, dtype=np.int64)
    return (assets + 7 * seed + 11) ** 3 * (2 * seed + 12345) % 1_000_003 / 1_000_003 * 2 - 1


def solve_problem(risk_aversion: float, is_long_only: bool) -> np.ndarray:
    exposures = np.array([create_values(10 + factor) for factor in range(FACTOR_COUNT)])
    indexes = np.arange(FACTOR_COUNT)
    covariance = 1e-5 * 0.5 ** abs(indexes[:, None] - indexes)
    # Clarabel is more accurate with variables near 1.
    weights = 0.005 * cp.Variable(ASSET_COUNT)
    risk = cp.sum_squares(np.linalg.cholesky(covariance).T @ exposures @ weights)
    risk += (4e-4 + 3e-4 * create_values(1)) @ cp.square(weights)
    cost = (5e-4 + 2e-4 * create_values(3)) @ cp.abs(weights - 0.005 * create_values(2))
    constraints = [weights <= 0.005, exposures[0] @ weights == 0]
    if is_long_only:
        constraints += [weights >= 0, cp.sum(weights) == 1]
    else:
        groups = np.floor(GROUP_COUNT * create_values(4) ** 2)
        constraints += [weights >= -0.005]
        constraints += [cp.sum(weights[groups == group]) == 0 for group in np.unique(groups)]
    objective = 1e4 * (2e-3 * create_values(0) @ weights - risk_aversion * risk - cost)
    options = {"tol_gap_abs": 1e-13, "tol_gap_rel": 1e-13, "tol_feas": 1e-13}
    if risk_aversion < 1 and not is_long_only:
        # This problem is nearly linear, and those tolerances leave errors of 1e-6.
        options = {"tol_gap_abs": 1e-16, "tol_gap_rel": 1e-16, "tol_feas": 1e-14}
        options["static_regularization_constant"] = 1e-12
    cp.Problem(cp.Maximize(objective), constraints).solve(solver="CLARABEL", **options)
    return weights.value


with Path(__file__).with_name("expected.txt").open("w") as file:
    for risk_aversion in [0.1, 10, 1000]:
        for is_long_only in [False, True]:
            sample = solve_problem(risk_aversion, is_long_only)[::SAMPLE_STRIDE]
            print(risk_aversion, is_long_only, *(f"{value:.10f}" for value in sample), file=file)
