"""A black-box fault harness: a recorded load, fault injection and a checker of the promises."""
