# Check of the release 0.6.0
