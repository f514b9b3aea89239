// The SDK's wallet and till behind the routes of `wallet serve`.
import http from "node:http"; import fs from "node:fs";
const S=new URL("../sdk/typescript/dist",import.meta.url).href;
const {Network,SecretKey,Wallet,Till}=await import(S+"/index.js"); const {FileJournal}=await import(S+"/journal/file.js");
const [file,dir,account,port]=process.argv.slice(2);
const network=Network.fromToml(fs.readFileSync(file,"utf8"));
const key=new SecretKey(fs.readFileSync(dir+"/key.toml","utf8").match(/secret = "(\w+)"/)[1]);
const wallet=await Wallet.open({network,key,account,patienceMs:4000,journal:await FileJournal.open(dir+"/w")});
const till=await Till.open({onSetback:(s,e)=>console.log(Date.now()/1000,s,e?.code,e?.message?.slice(0,200)),network,account,wallet,journal:await FileJournal.open(dir+"/t")});
const events=[];(async()=>{for(;;){const t=await till.next();events.push({id:t.id,disposition:t.disposition,returned:t.returned})}})();
http.createServer(async(q,r)=>{let b="";for await(const c of q)b+=c;b=b?JSON.parse(b):{};
const u=new URL(q.url,"http://x"),p=u.pathname.split("/"),signal=AbortSignal.timeout(1000*Number(u.searchParams.get("wait_s")??6));let s=200,a={};
try{ if(p[2]=="events")a={events:events.slice(+u.searchParams.get("after")),next:""+events.length};
else if(p[2]=="sales"&&q.method=="PUT")a={...await till.request({amount:BigInt(b.amount),reference:p[3],expiresInMs:b.expires_in_s*1000}),state:"open"};
else if(p[2]=="sales"){const o=await till.outcome(p[3],{signal});a={state:o.state,payment:o.id,returned:o.returned}}
else if(p[4])a={id:(await wallet.refund(p[3],{number:+p[5],amount:b.amount?BigInt(b.amount):undefined},{signal})).id};
else if(p[2]=="payments")a={id:(await wallet.pay({payee:b.to,amount:BigInt(b.amount),reference:b.reference,withinMs:b.within_s&&b.within_s*1000},{signal})).id};
else if(p[2]=="cancel")a={n:await wallet.cancel(p[3],{signal})};
else if(p[2]=="fate")a={n:await wallet.fate(p[3],{signal})};
else if(p[2]=="holdup")a={h:till.holdup(p[3])};
else if(p[2]=="balance")a={spendable:await wallet.balance()};
}catch(e){s=409;a={code:typeof e.code=="string"?e.code:e.name,detail:e.message,retry:e.retry}}
r.writeHead(s).end(JSON.stringify(a,(k,v)=>typeof v=="bigint"?""+v:v))}).listen(+port,"127.0.0.1");
