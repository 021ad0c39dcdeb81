"""Takes Qiskit's expressions apart and puts them together, trusting it only with linear sums.

Qiskit simplifies as it adds. Some versions make `3*x` of `x + 2/x`, and others never finish binding
a long sum of such terms. So no term that is not linear is ever added to another as it stands.
"""

from cmath import isclose, isfinite
from collections.abc import Iterable
from functools import reduce
from operator import add
from random import Random

from qiskit.circuit import Parameter, ParameterExpression

from regraft._exchange import Angle, Linear
from regraft._program import RegraftError


def as_linear(angle: Angle) -> Linear:
    """The constant and the terms of `angle`. One that is not linear is a single term."""
    if not isinstance(angle, ParameterExpression):
        return float(angle), []
    parameters = sorted(angle.parameters, key=lambda parameter: parameter.name)
    try:
        terms = [(float(angle.gradient(parameter)), parameter) for parameter in parameters]
        constant = float(angle.bind_all(dict.fromkeys(parameters, 0.0)))
    except (TypeError, RuntimeError, ZeroDivisionError):
        return 0.0, [(1.0, angle)]
    at = sample(parameters)
    if _agree(angle.bind_all(at), constant + sum(factor * at[it] for factor, it in terms)):
        return constant, terms
    return 0.0, [(1.0, angle)]


def angles(linear: Linear) -> list[Angle]:
    """Angles that add up to `linear`: one for its linear part, and one for each other term."""
    constant, terms = linear
    plain = [atom * factor for factor, atom in terms if atom.is_symbol()]
    plain += [constant] if constant or not terms else []
    others = [scaled(atom, factor) for factor, atom in terms if not atom.is_symbol()]
    return [total(plain), *others] if plain else others


def scaled(atom: ParameterExpression, factor: float) -> Angle:
    """The product, checked at one point."""
    if factor == 1:
        return atom
    product, at = atom * factor, sample(atom.parameters)
    expected = atom.bind_all(at) * factor
    if isfinite(expected) and not _agree(product.bind_all(at), expected):
        raise RegraftError(f"this version of Qiskit multiplies {atom} by {factor} wrongly")
    return product


def total(terms: list[Angle]) -> Angle:
    """Adds one term at a time. Qiskit takes minutes to add two sums of a hundred terms."""
    result = reduce(add, terms)
    # Qiskit 2.3 cannot load an expression from QPY that has no operation left, such as `a * 1`.
    if isinstance(result, ParameterExpression) and result.is_symbol():
        first, *cancelled = result.parameters
        return result if cancelled else first
    return result


def sample(parameters: Iterable[Parameter]) -> dict[Parameter, float]:
    """Values with no pattern, at which to compare two things that should be equal."""
    return {parameter: Random(parameter.name).uniform(0.2, 0.9) for parameter in parameters}


def _agree(a: complex, b: complex) -> bool:
    return isclose(a, b, rel_tol=1e-9, abs_tol=1e-12)
