"""The expressions of a `FlowBuilder`. Only the cluster's compiler checks them."""

import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from numbers import Real
from typing import NoReturn, TypeAlias

Operand: TypeAlias = "Expression | float | str | timedelta | Sequence[Operand] | None"
"""An expression, a number, a string, a duration, a list of these, or None for null."""

_MAX_INLINE_LENGTH = 100
_KEYWORDS = {"and", "or", "not", "null"}
_DURATION_UNITS = {"d": 86_400_000, "h": 3_600_000, "m": 60_000, "s": 1_000, "ms": 1}


def _define_binary(
    symbol: str, *, is_reflected: bool = False
) -> Callable[["Expression", object], "Expression"]:
    def apply_operator(self: "Expression", other: object) -> "Expression":
        operands = (self, to_expression(other))
        left, right = reversed(operands) if is_reflected else operands
        return join_parts("(", left, f" {symbol} ", right, ")")

    return apply_operator


class Expression:
    """Text and subexpressions. `&`, `|` and `~` stand for and, or and not. Immutable."""

    # Makes a NumPy scalar on the left call the reflected operator.
    __array_ufunc__ = None

    def __init__(self, text: str) -> None:
        """Use flow text, such as a name, as one operand."""
        self._parts: tuple[str | Expression, ...] = (text if text.isidentifier() else f"({text})",)

    __add__, __radd__ = _define_binary("+"), _define_binary("+", is_reflected=True)
    __sub__, __rsub__ = _define_binary("-"), _define_binary("-", is_reflected=True)
    __mul__, __rmul__ = _define_binary("*"), _define_binary("*", is_reflected=True)
    __truediv__, __rtruediv__ = _define_binary("/"), _define_binary("/", is_reflected=True)
    __and__, __rand__ = _define_binary("and"), _define_binary("and", is_reflected=True)
    __or__, __ror__ = _define_binary("or"), _define_binary("or", is_reflected=True)
    __lt__, __le__ = _define_binary("<"), _define_binary("<=")
    __gt__, __ge__ = _define_binary(">"), _define_binary(">=")
    __eq__ = _define_binary("==")  # type: ignore[assignment]
    __ne__ = _define_binary("!=")  # type: ignore[assignment]

    def __hash__(self) -> int:
        return id(self)

    def __neg__(self) -> "Expression":
        return join_parts("(-", self, ")")

    def __invert__(self) -> "Expression":
        return join_parts("(not ", self, ")")

    def __abs__(self) -> "Expression":
        return ops.abs(self)

    def __pow__(self, exponent: Operand) -> "Expression":
        return ops.pow(self, exponent)

    def __rpow__(self, base: Operand) -> "Expression":
        return ops.pow(base, self)

    def __bool__(self) -> NoReturn:
        raise TypeError(
            "An expression has no truth value in Python. Use &, | and ~ with parentheses around"
            " each comparison, or ops.if_, ops.least and ops.greatest"
        )


class Dataset(Expression):
    """An input. Its attributes and items are its columns."""

    def __getattr__(self, column: str) -> Expression:
        if column.startswith("__"):
            raise AttributeError(column)
        return self[column]

    def __getitem__(self, column: str) -> Expression:
        return join_parts(f"{self._parts[0]}.{format_name(column)}")


class Operators:
    """Each attribute calls the operator of that name. A trailing `_`, as in `if_`, is dropped."""

    def __getattr__(self, name: str) -> Callable[..., Expression]:
        if name.startswith("__"):
            raise AttributeError(name)

        def call_operator(*arguments: Operand, **options: Operand) -> Expression:
            return _join_operands(f"{name.removesuffix('_')}(", arguments, options, ")")

        return call_operator


ops = Operators()


def join_parts(*parts: str | Expression) -> Expression:
    """Concatenate text and subexpressions, without adding parentheses."""
    expression = Expression.__new__(Expression)
    expression._parts = parts
    return expression


def to_expression(value: object) -> Expression:
    if isinstance(value, Expression):
        return value
    if value is None:
        return join_parts("null")
    if isinstance(value, str):
        return join_parts(quote_string(value))
    if isinstance(value, timedelta):
        return join_parts(format_flow_duration(value))
    if isinstance(value, Real):
        number = float(value)
        if math.isinf(number):
            raise ValueError(f"A flow has no number {number}")
        return join_parts("null" if math.isnan(number) else repr(number).removesuffix(".0"))
    if isinstance(value, Sequence):
        return _join_operands("[", value, {}, "]")
    raise TypeError(f"A {type(value).__name__} cannot be part of a flow's expression")


def format_name(name: str) -> str:
    """Quote the name of a dataset or column unless it is an identifier."""
    is_plain = re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII) and name not in _KEYWORDS
    return name if is_plain else quote_string(name)


def format_flow_duration(duration: timedelta) -> str:
    for unit, millis in _DURATION_UNITS.items():
        count, remainder = divmod(duration, timedelta(milliseconds=millis))
        if not remainder:
            return f"{count}{unit}"
    raise ValueError(f"The duration {duration} is not a whole number of milliseconds")


def quote_string(text: str) -> str:
    if "\n" in text:
        raise ValueError(f"The string {text!r} has a line break, which a flow cannot express")
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def _join_operands(
    opening: str, operands: Iterable[object], options: Mapping[str, object], closing: str
) -> Expression:
    parts: list[str | Expression] = []
    for operand in operands:
        parts += [", ", to_expression(operand)]
    for name, operand in options.items():
        parts += [", ", f"{name} = ", to_expression(operand)]
    return join_parts(opening, *parts[1:], closing)


def format_statements(statements: Sequence[Expression]) -> list[str]:
    """Return the lines of `statements`, with a `let` for each shared or long subexpression."""
    use_counts: Counter[int] = Counter()
    stack = list(statements)
    while stack:
        for child in _list_children(stack.pop()):
            use_counts[id(child)] += 1
            if use_counts[id(child)] == 1:
                stack.append(child)

    lines: list[str] = []
    texts: dict[int, str] = {}
    for statement in statements:
        stack = [statement]
        while stack:
            expression = stack.pop()
            pending = [child for child in _list_children(expression) if id(child) not in texts]
            if pending:
                stack += [expression, *reversed(pending)]
            elif id(expression) not in texts:
                parts = expression._parts
                text = "".join(each if isinstance(each, str) else texts[id(each)] for each in parts)
                use_count = use_counts[id(expression)]
                is_long = use_count == 1 and len(text) > _MAX_INLINE_LENGTH
                if len(parts) > 1 and (use_count > 1 or is_long):
                    name = f"_e{len(lines)}"
                    lines.append(f"let {name} = {text}")
                    text = name
                texts[id(expression)] = text
        lines.append(texts[id(statement)])
    return lines


def _list_children(expression: Expression) -> list[Expression]:
    return [part for part in expression._parts if isinstance(part, Expression)]
