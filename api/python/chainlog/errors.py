from typing import Any


class ChainlogError(Exception):
    """A failure with an error code of the HTTP API, such as OFFSET_TRIMMED."""

    def __init__(self, code: str, message: str, *, retryable: bool = False) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retryable = retryable


def parse_error(fields: dict[str, Any]) -> ChainlogError:
    return ChainlogError(fields["error"], fields["message"], retryable=fields["retryable"])
