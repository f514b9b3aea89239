"""For each check, ways to spoil a true record that it must catch."""

from . import backups, bulk, commerce, devices, exemptions, keys, network, operations, privacy, wallets  # noqa: F401 (their spoilers)
from .registry import SPOILERS  # noqa: F401
