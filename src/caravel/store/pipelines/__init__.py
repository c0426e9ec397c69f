"""Registered pipelines and their schedules."""
