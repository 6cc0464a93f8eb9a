# XGBoost's `missing=` and older pandas categories give other scores

Open. Found by the access tester, a model. A model trained with `missing=0` predicts 30 for the value 0, and Fenceline 10.

No reader can detect it. XGBoost 2.1.4 wrote the same bytes for that model as for one trained on NaN, and itself predicts 10 after loading the file. It also wrote the same bytes for a pandas `category` column of 10, 20 and 30 as for the codes 0, 1 and 2. Refusing these files would refuse correct ones.

The flow has to pass null, or the codes. `known-bugs/xgboost-missing-value-is-not-recorded/repro.py` shows it.
