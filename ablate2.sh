#!/bin/bash
. ./ablate.env
SH="$I $GI $H $S n:-XX:-ClassUnloadingWithConcurrentMark n:-XX:MetaspaceSize=128m"
if [ $1 = a ]; then
./ablate.py full "old|.|n:-Dablation.nodirect=true" "inl|.|$I $GI" "g1big|.|$I $GI $H n:-Xmn1g n:-XX:MetaspaceSize=128m" "shen|.|$SH"
else
./ablate.py full250 "shen|.|$SH" "loops3|.|$SH --node-setting client-threads=3" "int250|.|$SH n:-Dablation.interval=250"
fi
