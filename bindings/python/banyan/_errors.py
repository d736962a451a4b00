"""The exceptions that stand for the values of banyan_status_t."""

from banyan._native import OK_STATUS, library


class BanyanError(Exception):
    """The base class of this package's exceptions."""


class RanksLostError(BanyanError):
    """A participant or peer died or exited. `ranks` names them if the C function does."""

    def __init__(self, message: str, ranks: frozenset[int] = frozenset()) -> None:
        super().__init__(message)
        self.ranks = ranks


class NotFoundError(BanyanError, LookupError):
    """The rank has not published the key."""


class TimedOutError(BanyanError, TimeoutError):
    """The operation is still pending."""


class DisconnectedError(BanyanError):
    """There is no daemon, or this node was declared dead."""


class InvalidArgumentError(BanyanError, ValueError):
    """An argument is invalid, or differs between the participants of a collective."""


class LimitExceededError(BanyanError):
    """A key, value, message or the store is too large."""


_ERROR_TYPES = (
    RanksLostError,
    NotFoundError,
    TimedOutError,
    DisconnectedError,
    InvalidArgumentError,
    LimitExceededError,
)


def create_error(status: int, lost_ranks: frozenset[int]) -> BanyanError | None:
    if status == OK_STATUS:
        return None
    error = _ERROR_TYPES[status - 1](library.banyan_strerror(status).decode())
    if isinstance(error, RanksLostError):
        error.ranks = lost_ranks
    return error


def check_status(status: int, lost_ranks: frozenset[int] = frozenset()) -> None:
    if error := create_error(status, lost_ranks):
        raise error
