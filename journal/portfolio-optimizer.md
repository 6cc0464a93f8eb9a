# Fixed effects and the portfolio optimizer

## Problem

10 styles and 68 industries exceeded the 64 regressors, and one empty industry made a regression null. Weights came from CVXPY outside the product, with known times that the user chose. The target was an optimizer with equal bytes everywhere, within 1e-6 of an independent solver, in under 5 ms for 3,000 instruments.

## Fixed effects

The compiler centers each variable within its group, and regresses without an intercept. That gives the slopes and residuals of the regression on indicators, needs no kernel, and inherits the revisions, masks and shared fits of `cs_mean` and `cs_slope`. The reference evaluator shares the compiler, so `RiskModelTest` compares the result with explicit indicators.

## The solver

Given a multiplier for each factor and constraint, each weight is a clipped linear function of one number. So the dual has few variables, and Newton's method applies. The table has mean iterations and CPU time over 10 random problems with 3,000 assets, 10 factors, 4 constraints, bounds of 0.5% and costs. A low risk aversion makes the problem nearly linear: few weights are between their bounds.

| method | no groups, aversion 1 | 68 groups, aversion 30 | aversion 1 | aversion 0.001 |
|---|---|---|---|---|
| one damped Newton system for all multipliers | 9; 1.1 ms | 18; 3.1 ms | 80; 8.3 ms | 8 of 10 unsolved after 2,000 |
| the same, lowering the aversion in stages of 4 | 9; 1.5 ms | 19; 2.7 ms | 72; 8.4 ms | 5 of 10 unsolved |
| each group solved exactly at every trial point (chosen) | 8; 0.8 ms | 6; 1.2 ms | 7; 1.4 ms | 13; 2.6 ms |

I expected the stages to cure the nearly linear case, and they did not. One step length cannot suit 68 groups, each of which has one or two free assets. Solving each group by itself leaves 14 variables. The first two methods were prototypes and are not in the history.

Net alphas are updated by each step and never recomputed from the multipliers. Rounding then perturbs the alphas, and the constraints hold to 1e-12 even if alpha is a million times the risk term.

## Checks

- 400,000 random problems of 1 to 200 assets, half of them on a coarse grid that makes ties frequent: 337,104 solved, in at most 162 iterations, 59,080 infeasible and 3,816 not converged. HiGHS found all 3,816 infeasible, and all 1,844 of the infeasible ones that it was given. Many had a budget beside neutral groups, which the compiler now refuses.
- 1,227 of the solved ones were compared with Clarabel. Three differed by over 1e-6, and in those Clarabel's objective was no better.
- With 3,000 assets and tolerances of 1e-13, Clarabel differed by 1.1e-6 in the most linear problem. With 1e-16 and less regularization it moved to within 2e-9. The six problems of `PortfolioKernelTest` take 0.9 to 2.0 ms of CPU time each, with the selection of members.

An infeasible bar fails the window by default. A null weight would make `prior(w)` null, and the next bar would silently trade from an empty portfolio.

## The second solver

Testers found that the first solver published weights far off their constraints beside a variance of 1e-32, missed 1e-12 with large costs, and failed one feasible bar in 3,000. My earlier checks had only moderate scales.

`PlantedProblem` derives the alphas from a chosen solution and its multipliers, so the optimum is known without a solver. Its curvatures range from 1e-32 to 1e20, with repeated constraints, degenerate groups and solutions at a vertex. A problem is right if its constraints hold to 1e-12 and its objective to 1e-10, both in exact arithmetic. The generator gained large bounds and outlying variances before the last two rows.

| step | problems | wrong weights | no solution |
|---|---|---|---|
| the first solver | 20,000 | 3,860 | 1,184 |
| separate gains for buying and selling, orthonormal constraints, and proximal rounds with a floor on the curvature | 120,000 | 49 | 15 |
| zero weights count as solved only once the risk multipliers are 0 too; the line search accepts a slope of rounding noise; a stall raises the floor | 180,000 | 0 | 15 |
| no step for a residual of rounding noise; constraints pivoted by their remainder | 280,000 | 0 | 2 |
| the harder generator | 150,000 | 22 | 0 |
| gains recomputed from the multipliers at the end, and solved again if they had drifted | 200,000 | 0 | 3 |

The wrong weights of the second and fifth rows met their constraints, so a check of those alone would not have found them. The last three failures are errors and not weights. I did not find their cause.

On a busy machine, 1,400 bars of 3,000 assets, 10 factors and 68 groups took 4.2 and 5.7 s, against 3.6 and 4.0 s with the first solver. That includes generating them, and was measured before the final checks were added.

I considered projecting the first solver's weights onto the constraints. That repairs neither the stalls nor an active set that was chosen under a wide tolerance, so I did not build it. The first solver stays for stored flows.

## What is left

- Limits on gross exposure and turnover, and inequalities on groups. Each is one more multiplier with a sign, which the line search must respect.
- Industry factors with a covariance, for portfolios that are not neutral in them. Today they are indicators among the 64 exposures.
- `fixed_effects` for `panel_forecast`, and `by` for `cs_optimize`.
- An infeasible problem that does not diverge quickly takes 1,000 iterations, about 100 ms for 3,000 assets by extrapolation.
