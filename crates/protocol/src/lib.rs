//! Tallyline's formats, signatures, bounds and proofs.
