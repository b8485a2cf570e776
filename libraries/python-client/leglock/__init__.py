"""A client of Leglock's HTTP API."""

from leglock.client import FIRST_CURSOR, LATEST_CURSOR, Client
from leglock.markets import CreditUse, Instrument, Limits, TradingStatus, Venue, VenueState
from leglock.model import Batch, Fill, FilledLeg, Group, Leg, Outcome, Problem, RequestError, Result, Side, Status

__all__ = [
    "FIRST_CURSOR", "LATEST_CURSOR", "Batch", "Client", "CreditUse", "Fill", "FilledLeg", "Group", "Instrument", "Leg",
    "Limits", "Outcome", "Problem", "RequestError", "Result", "Side", "Status", "TradingStatus", "Venue", "VenueState",
]
