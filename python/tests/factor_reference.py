"""The factors of examples/factors.flow in pandas, on frames of days by keys."""

from collections.abc import Callable

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Frames = dict[str, pd.DataFrame]
Vector = NDArray[np.float64]


def compute_factors(prices: Frames) -> Frames:
    open_, high, low, close = (prices[name] for name in ("Open", "High", "Low", "Close"))
    day_range = high - low
    factors = {
        "intraday_return": close / open_ - 1,
        "overnight_return": open_ / close.shift() - 1,
        "relative_range": day_range / open_,
        "body_fraction": (close - open_) / day_range,
        "upper_shadow": (high - close.clip(lower=open_)) / day_range,
        "lower_shadow": (close.clip(upper=open_) - low) / day_range,
        "close_location": compute_close_location(prices),
        "log_turnover": compute_turnover(prices).replace(0, np.nan).transform("log"),
        "macd": (compute_ema(close, 12) - compute_ema(close, 26)) / close,
    }
    for n in (5, 10, 20, 60):
        for compute in (compute_price_factors, compute_return_factors, compute_volume_factors):
            factors |= {f"{name}_{n}": frame for name, frame in compute(prices, n).items()}
    momentum = factors["momentum_60"].T
    factors["momentum_score"] = ((momentum - momentum.mean()) / momentum.std()).T
    factors["volatility_rank"] = factors["volatility_60"].rank(axis=1, pct=True)
    factors["residual_momentum"] = compute_residuals(
        factors["momentum_60"], [factors["beta_60"], factors["volatility_60"]]
    )
    return {name: frame.replace([np.inf, -np.inf], np.nan) for name, frame in factors.items()}


def compute_price_factors(prices: Frames, n: int) -> Frames:
    high, low, close = prices["High"], prices["Low"], prices["Close"]
    closes, highest, lowest = close.rolling(n), high.rolling(n).max(), low.rolling(n).min()
    day = pd.DataFrame(1.0, close.index, close.columns).cumsum()
    true_range = high.clip(lower=close.shift()) - low.clip(upper=close.shift()) + 0 * close.shift()
    return {
        "momentum": close / close.shift(n) - 1,
        "mean_gap": close / closes.mean() - 1,
        "bollinger": (close - closes.mean()) / closes.std(),
        "trend_slope": closes.cov(day) / day.rolling(n).var() / close,
        "trend_fit": closes.corr(day) ** 2,
        "price_rank": closes.rank(pct=True),
        "median_gap": close / closes.median() - 1,
        "drawdown": close / highest - 1,
        "stochastic": (close - lowest) / (highest - lowest),
        "aroon": (compute_age_of_max(-low, n) - compute_age_of_max(high, n)) / n,
        "rsi": close.diff().clip(lower=0).rolling(n).sum() / close.diff().abs().rolling(n).sum(),
        "parkinson": (((high / low).transform("log") ** 2).rolling(n).mean() / np.log(16)) ** 0.5,
        "atr": true_range.rolling(n).mean() / close,
    }


def compute_return_factors(prices: Frames, n: int) -> Frames:
    ret = prices["Close"].pct_change(fill_method=None)
    returns, market = ret.rolling(n), ret.mean(axis=1)
    return {
        "up_fraction": ret.transform("sign").clip(lower=0).rolling(n).mean(),
        "weighted_return": compute_weighted_mean(ret, np.arange(1.0, n + 1)),
        "max_return": returns.max(),
        "value_at_risk": -returns.quantile(0.05),
        "volatility": returns.std(),
        "downside_volatility": (ret.clip(upper=0) ** 2).rolling(n).mean() ** 0.5,
        "beta": returns.cov(market).div(market.rolling(n).var(), axis=0),
        "autocorrelation": returns.corr(ret.shift()),
    }


def compute_volume_factors(prices: Frames, n: int) -> Frames:
    close, volume, turnover = prices["Close"], prices["Volume"], compute_turnover(prices)
    volumes, ret = volume.rolling(n), close.pct_change(fill_method=None)
    money_flow = compute_close_location(prices).fillna(0) * volume
    return {
        "relative_volume": volume / volumes.mean(),
        "volume_variation": volumes.std() / volumes.mean(),
        "price_volume_correlation": close.rolling(n).corr(volume.transform("log1p")),
        "vwap_gap": close / (turnover.rolling(n).sum() / volumes.sum()) - 1,
        "on_balance_volume": (ret.transform("sign") * volume).rolling(n).sum() / volumes.sum(),
        "chaikin_money_flow": money_flow.rolling(n).sum() / volumes.sum(),
        "illiquidity": 1e9 * (ret.abs() / turnover).rolling(n).mean(),
    }


def compute_turnover(prices: Frames) -> pd.DataFrame:
    return (prices["High"] + prices["Low"] + prices["Close"]) / 3 * prices["Volume"]


def compute_close_location(prices: Frames) -> pd.DataFrame:
    high, low, close = prices["High"], prices["Low"], prices["Close"]
    return ((close - low) - (high - close)) / (high - low)


def compute_age_of_max(frame: pd.DataFrame, n: int) -> pd.DataFrame:
    return apply_rolling(frame, n, lambda values: float(values[::-1].argmax()))


def compute_ema(frame: pd.DataFrame, span: int) -> pd.DataFrame:
    return compute_weighted_mean(frame, (1 - 2 / (span + 1)) ** np.arange(4.0 * span)[::-1])


def compute_weighted_mean(frame: pd.DataFrame, weights: Vector) -> pd.DataFrame:
    return apply_rolling(frame, len(weights), (weights / weights.sum()).dot)


def apply_rolling(frame: pd.DataFrame, n: int, function: Callable[[Vector], float]) -> pd.DataFrame:
    return frame.rolling(n).apply(function, raw=True)


def compute_residuals(y: pd.DataFrame, regressors: list[pd.DataFrame]) -> pd.DataFrame:
    residuals = np.full(y.shape, np.nan)
    for day, rows in enumerate(np.stack([y, np.ones(y.shape), *regressors], axis=2)):
        members = np.isfinite(rows).all(axis=1)
        targets, design = rows[members, 0], rows[members, 1:]
        residuals[day, members] = targets - design @ np.linalg.lstsq(design, targets)[0]
    return pd.DataFrame(residuals, y.index, y.columns)
