# A flood limit of 4 leaves few layers for each batch.
name: low-budget
network:
  peers: 2000
  links: 17000
  flood_limit: 4
mapper:
  probers: 8
