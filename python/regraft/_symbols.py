"""Angles that are SymPy's expressions, as pytket and Cirq have them."""

from sympy import Add, Expr

from regraft._exchange import Angle, Linear


def terms_of(angle: Angle) -> Linear:
    """The constant of `angle`, and its other terms with their numeric factors."""
    if not isinstance(angle, Expr):
        return float(angle), []
    constant, terms = angle.as_coeff_add(*angle.free_symbols)
    factored = (term.as_coeff_Mul() for term in terms)
    return float(constant), [(float(factor), rest) for factor, rest in factored]


def as_sum(linear: Linear) -> Angle:
    constant, terms = linear
    return Add(*(atom * factor for factor, atom in terms), constant or 0) if terms else constant
