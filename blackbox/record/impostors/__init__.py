"""Gateways and archives that lie, hang or die. They run inside the recorder, and only the deceived clients use them."""
