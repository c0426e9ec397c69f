"""The benchmark's mix on the production schedulers and leaders, with modelled links."""
