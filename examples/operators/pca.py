# operator: pca
# arguments: ret
# options: k
# outputs: beta, residual
"""Splits the last returns into their first k principal components and a residual."""

from typing import Any

import numpy as np
import pyarrow as pa


def pca(table: pa.Table, k: int) -> dict[str, Any]:
    returns = table.to_pandas().pivot(index="bar_end", columns="key", values="ret").dropna(axis=1)
    if min(returns.shape) <= k:
        return {"key": [], "beta": [], "residual": []}
    centered = (returns - returns.mean()).to_numpy()
    components = np.linalg.svd(centered, full_matrices=False).Vh[:k]
    # The sign of a component is arbitrary, so make the first one long the market.
    beta = np.copysign(1, components[0].sum()) * components[0]
    residual = centered[-1] - centered[-1] @ components.T @ components
    return {"key": list(returns.columns), "beta": beta, "residual": residual}
