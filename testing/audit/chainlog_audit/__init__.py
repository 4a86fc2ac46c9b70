"""An independent recorder and checker of the promises in docs/guarantees.md."""
