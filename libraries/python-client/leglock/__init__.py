"""A client of Leglock's HTTP API."""

from leglock.client import FIRST_CURSOR, LATEST_CURSOR, Client
from leglock.model import Batch, Fill, FilledLeg, Group, Leg, Outcome, Problem, RequestError, Result, Side, Status

__all__ = [
    "FIRST_CURSOR", "LATEST_CURSOR", "Batch", "Client", "Fill", "FilledLeg", "Group", "Leg", "Outcome", "Problem",
    "RequestError", "Result", "Side", "Status",
]
