# The Python environment for tests and benchmarks. bin/test creates it in .env/.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - matplotlib-base
  - mypy
  - numpy
  - pandas
  - pip
  - polars
  - pyarrow
  - pytest
  - python-duckdb
  - ruff
  - selenium
  - setuptools
  - tqdm
  - urllib3
