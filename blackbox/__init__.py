"""An independent check of Tallyline's promises, written from its documents alone."""
