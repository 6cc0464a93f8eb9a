# The staged executor
