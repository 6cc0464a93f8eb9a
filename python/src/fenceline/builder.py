"""Builds a flow's text from Python expressions."""

from collections.abc import Callable, Sequence
from datetime import timedelta

from fenceline.encoding import list_names
from fenceline.expressions import (
    Dataset,
    Expression,
    Operand,
    format_flow_duration,
    format_name,
    format_statements,
    join_parts,
    ops,
    quote_string,
    to_expression,
)


class FlowBuilder:
    """Collects a flow's statements. `str` gives its text, and a client accepts it as a flow."""

    def __init__(
        self,
        name: str,
        *,
        bar: timedelta | str,
        window: timedelta | str | None = None,
        delay: timedelta | str | None = None,
        calendar: str | None = None,
        start: str | None = None,
    ) -> None:
        """A duration can be text, such as "5m". A flow with states needs an ISO-8601 `start`."""
        self._statements: list[Expression] = []
        self.add_statement(f"flow {name}")
        for keyword, value in (
            ("calendar", calendar and format_name(calendar)),
            ("bar", bar),
            ("window", window),
            ("delay", delay),
            ("start", start),
        ):
            if value is not None:
                text = format_flow_duration(value) if isinstance(value, timedelta) else value
                self.add_statement(f"{keyword} {text}")

    def __str__(self) -> str:
        return "\n".join(format_statements(self._statements)) + "\n"

    def add_statement(self, text: str) -> None:
        """Add flow text, such as `plugin`, `include` or `adjust`. `Expression` reads its names."""
        self._statements.append(join_parts(text))

    def add_input(
        self, source: str, *, name: str | None = None, keys: Sequence[str] | None = None
    ) -> Dataset:
        """Read a dataset or flow. A `source` that is not an identifier needs a `name`."""
        quoted_keys = ", ".join(map(quote_string, list_names(keys or ())))
        selection = "" if keys is None else f" keys [{quoted_keys}]"
        alias = "" if name is None else f" as {name}"
        self.add_statement(f"input {format_name(source)}{alias}{selection}")
        return Dataset(name or source)

    def add_param(self, name: str, default: float) -> Expression:
        self._add_definition(f"param {name} = ", default)
        return Expression(name)

    def add_state(
        self,
        name: str,
        compute_value: Callable[[Expression], Operand],
        *,
        condition: Expression | None = None,
    ) -> Expression:
        """`compute_value` maps the state at the previous bar to the state at this one."""
        value = to_expression(compute_value(ops.prior(Expression(name))))
        suffix = () if condition is None else (" while ", condition)
        self._statements.append(join_parts(f"state {name} = ", value, *suffix))
        return Expression(name)

    def add_outputs(self, **outputs: Operand) -> None:
        for name, value in outputs.items():
            self._add_definition(f"output {name} = ", value)

    def add_filter(self, condition: Expression) -> None:
        self._add_definition("filter ", condition)

    def add_key(self, group: Expression) -> None:
        """Publish one row for each value of `group`."""
        self._add_definition("key ", group)

    def _add_definition(self, prefix: str, value: Operand) -> None:
        self._statements.append(join_parts(prefix, to_expression(value)))
