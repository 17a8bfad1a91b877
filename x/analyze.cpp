#include <bits/stdc++.h>
using namespace std; using L=long long;
const char* N[]={"idle","cread","cpoll","rread","stream","rpoll","flush","ipoll","ltimer","sock","rtimer","feed","standby","trades","rusage","periodic","apply","ack","cflush"};
struct E{L s;int d;unsigned short c;unsigned char k;bool lg;L e()const{return s+d;}};
struct S{L send;int g,e,p[4],burst,pad;};
string dir;
vector<E> load(string n){vector<E> v;FILE*f=fopen((dir+"/"+n).c_str(),"r");if(!f)return v;L h[4];fread(h,8,4,f);double r=double(h[3]-h[1])/(h[2]-h[0]);unsigned long long x[2];
 while(fread(x,8,2,f)==2){E e{h[1]+L((x[0]-h[0])*r),int(min((x[1]>>24)*r,1e9)),(unsigned short)(x[1]>>8),(unsigned char)x[1]};e.lg=e.d>(e.k==0||e.k==7?4000:10000)+e.c*(e.k==4?100:800);v.push_back(e);}fclose(f);return v;}
auto at(const vector<E>&v,L t){return partition_point(v.begin(),v.end(),[&](const E&e){return e.e()<=t;});}
int main(int,char**a){dir=a[1];vector<S> s;{FILE*f=fopen((dir+"/samples").c_str(),"r");S x;while(fread(&x,sizeof x,1,f))s.push_back(x);}
 vector<vector<E>> R[3];for(int i=0;i<12;i++){R[0].push_back(load("gateway-"+to_string(i)));for(int r=0;r<2;r++)R[1+r].push_back(load("engine-"+to_string(i)+"-"+to_string(r)));}
 L t0=LLONG_MAX,t1=0;for(auto&x:s)t0=min(t0,x.send),t1=max(t1,x.send);for(auto&r:R)for(auto&v:r)if(v.size())t1=min(t1,v.back().s);
 const char*RN="GLR";double orders=(t1-t0)*3e-3;
 for(int r=0;r<3;r++){printf("\n%c cost: state ns/order(p99 us)[n:ns]",RN[r]);for(int k=0;k<19;k++){vector<int> d;double sum=0,bs[6]={},bn[6]={},bc[6]={};
  for(auto&v:R[r])for(auto&e:v)if(e.k==k&&e.s>t0&&e.s<t1&&!e.lg){d.push_back(e.d);sum+=e.d;int b=e.c==0?0:e.c==1?1:e.c<4?2:e.c<8?3:e.c<16?4:5;bs[b]+=e.d;bn[b]++;bc[b]+=e.c;}
  if(sum/orders<1)continue;sort(d.begin(),d.end());printf("\n %s %.0f (%.0fk/s p50 %d p99 %d)",N[k],sum/orders,d.size()/((t1-t0)*1e-6),d[d.size()/2],d[d.size()*99/100]);
  for(int b=1;b<6;b++)if(bn[b]>200)printf(" %.1f:%.0f",bc[b]/bn[b],bs[b]/bc[b]);}
  map<string,double> lg;int nn=0;for(auto&v:R[r]){nn+=!v.empty();for(auto&e:v)if(e.lg&&e.s>t0&&e.s<t1)lg[e.d<10000?"4-10":e.d<20000?"10-20":e.d<60000?"20-60":e.d<200000?"60-200":"200+"]+=e.d;}
  printf("\n long %%time:");for(auto&[k,v]:lg)printf(" %s %.2f",k.c_str(),100*v/nn/(t1-t0));}
 map<string,map<string,double>> T;map<string,int> C;int n=0;map<string,int> H;
 for(auto&x:s){if(x.send>t1-1000000)continue;n++;L lt=x.send+x.p[1],ac=lt+x.p[2],lat=ac-x.send;
  auto&g=R[0][x.g],&l=R[1][x.e],&rs=R[2][x.e];auto i=at(g,x.send);while(i!=g.end()&&!(i->k==1&&i->s>=x.send-200))++i;while(i!=g.end()&&i->k!=2)++i;L ta=min(lt,i==g.end()?lt:i->e());
  i=at(l,lt);while(i!=l.end()&&i->k!=5)++i;L tb=min(ac,i==l.end()?ac:i->e());L b[4]={x.send,ta,tb,ac};const vector<E>*v[3]={&g,&l,&rs};map<string,double> t;double lg=0;
  if(lat<20000&&n%16)continue;
  for(int r=0;r<3;r++){double rest=b[r+1]-b[r];for(i=at(*v[r],b[r]);i!=v[r]->end()&&i->s<b[r+1];++i){double o=min(i->e(),b[r+1])-max(i->s,b[r]);rest-=o;lg+=i->lg?o:0;t[RN[r]+string(i->lg?(i->k==0||i->k==7?"LONG":string("LONG")+N[i->k]):N[i->k])]+=o;}t[RN[r]+string("idle")]+=rest;}
  string c=lat<20000?"fast/16":lg>=60000?"stall60+":lg>=17000?"stall17-60":string(x.burst?"burst":"calm")+(lg>0?"+stall":"");
  if(lat>100000&&lg<60000)c="over100";C[c]++;for(auto&[k,d]:t)T[c][k]+=d;T[c]["all"]+=lat;}
 for(auto&[c,m]:T){printf("\n%s %.2f%%:",c.c_str(),100.*C[c]/n);vector<pair<double,string>> o;for(auto&[k,d]:m)o.push_back({-d/C[c]/1000,k});sort(o.begin(),o.end());for(auto&[d,k]:o)if(-d>-o[0].first/70)printf(c[0]=='f'?" %s %.2f":" %s %.1f",k.c_str(),-d);}
 puts("");}
